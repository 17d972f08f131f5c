//! Reading bytes that nobody has vouched for.

/// Bytes that do not say what they should. The text names the part that was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed input: {0}")]
pub struct Malformed(pub &'static str);

/// A cursor over untrusted bytes. No method panics.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

macro_rules! integers {
    ($($name:ident),*) => {$(
        #[doc = concat!("Takes a little-endian `", stringify!($name), "`.")]
        #[inline]
        pub fn $name(&mut self) -> Result<$name, Malformed> {
            // By way of `array`, whose result is not aligned, a `u128` would be loaded in five pieces.
            let (head, rest) = self.0.split_first_chunk().ok_or(Self::SHORT)?;
            self.0 = rest;
            Ok($name::from_le_bytes(*head))
        }
    )*};
}

impl<'a> Reader<'a> {
    const SHORT: Malformed = Malformed("it ends too early");

    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    integers!(u8, u16, u32, u64, i64, u128);

    /// Takes the next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (head, rest) = self.0.split_first_chunk().ok_or(Self::SHORT)?;
        self.0 = rest;
        Ok(*head)
    }

    /// Takes the next `length` bytes.
    #[inline]
    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Self::SHORT)
    }

    /// Takes a `u32` length and that many bytes.
    #[inline]
    pub fn sized(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.u32()?;
        self.bytes(length as usize)
    }

    /// What has not been taken yet.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Whether everything has been taken.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Gives the values of a byte their constants and their names.
macro_rules! named_codes {
    ($type:ident; $($(#[$doc:meta])* $constant:ident = $code:literal, $name:literal;)*) => {
        impl $type {
            $($(#[$doc])* pub const $constant: Self = Self($code);)*

            /// The documented name, if this version knows one.
            pub fn name(self) -> Option<&'static str> {
                match self.0 {
                    $($code => Some($name),)*
                    _ => None,
                }
            }
        }
    };
}

pub(crate) use named_codes;
