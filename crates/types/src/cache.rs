//! Fetching memory before it is needed.
//!
//! A thread that serves hundreds of connections, or millions of accounts, finds few of them in its cache, and each miss
//! takes longer than the work that follows. Misses overlap only if their addresses are known together.

#![allow(unsafe_code)]

const LINE_BYTES: usize = 64;

/// Somewhere that will soon be read. The default is nowhere in particular.
#[derive(Clone, Copy, Debug)]
pub struct Address(*const i8);

impl Default for Address {
    fn default() -> Self {
        Self::of(&0)
    }
}

impl Address {
    /// Where `item` begins.
    #[inline]
    pub fn of<T: ?Sized>(item: &T) -> Self {
        Self(std::ptr::from_ref(item).cast())
    }

    /// This many cache lines further on.
    #[inline]
    pub fn lines_on(self, lines: usize) -> Self {
        Self(self.0.wrapping_add(LINE_BYTES * lines))
    }

    /// Trial.
    #[inline]
    pub fn prefetch_as<const HINT: i32>(self) {
        // SAFETY: as below.
        unsafe { std::arch::x86_64::_mm_prefetch::<HINT>(self.0) }
    }

    /// Starts to bring it into the cache.
    ///
    /// Do many of these back to back. In a virtual machine the costly part is translating the address, which
    /// the processor waits for, and it overlaps only those translations that are a few instructions apart.
    #[inline]
    pub fn prefetch(self) {
        // SAFETY: a prefetch of any address has no effect that a program can see.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(self.0);
        }
        // SAFETY: as above.
        #[cfg(target_arch = "aarch64")]
        unsafe {
            std::arch::asm!("prfm pldl1keep, [{}]", in(reg) self.0, options(nostack, readonly, preserves_flags));
        }
    }
}

/// Starts to bring all of `item` into the cache, but nothing that it points to.
#[inline]
pub fn prefetch<T>(item: &T) {
    (0..=size_of::<T>().div_ceil(LINE_BYTES)).for_each(|line| Address::of(item).lines_on(line).prefetch());
}
