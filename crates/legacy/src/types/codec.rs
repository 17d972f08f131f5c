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

        pub fn $name(&mut self) -> Result<$name, Malformed> {
            self.array().map($name::from_le_bytes)
        }
    )*};
}

impl<'a> Reader<'a> {
    const SHORT: Malformed = Malformed("it ends too early");

    /// Starts at the first byte.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    integers!(u8, u16, u32, u64, i64, u128);

    /// Takes the next `N` bytes.
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (head, rest) = self.0.split_first_chunk().ok_or(Self::SHORT)?;
        self.0 = rest;
        Ok(*head)
    }

    /// Takes the next `length` bytes.
    pub fn bytes(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Self::SHORT)
    }

    /// Takes a `u32` length and that many bytes.
    pub fn sized(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.u32()?;
        self.bytes(length as usize)
    }

    /// What has not been taken yet.
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Whether everything has been taken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Gives the values of a byte their constants.
macro_rules! codes {
    ($type:ident; $($(#[$doc:meta])* $constant:ident = $code:literal;)*) => {
        impl $type {
            $($(#[$doc])* pub const $constant: Self = Self($code);)*

        }
    };
}

pub(crate) use codes;
