//! AES-256-GCM from AWS-LC, with a key that can be prefetched.
//!
//! An expanded key has ten cache lines, and a router uses each of its thousands once in several milliseconds. Waiting for
//! those lines one after another takes longer than the cipher does. `aws_lc_rs` wraps the same functions, but hides where
//! the key lies.

#![allow(unsafe_code)]

use std::{mem, ptr};

use aws_lc_sys as lc;
use zeroize::Zeroize;

pub const KEY_BYTES: usize = 32;
pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;

/// An expanded key. It is boxed because the library does not promise that it may be moved.
pub struct AesGcm(Box<lc::EVP_AEAD_CTX>);

// SAFETY: the context points only to constants, and the library allows any threads to seal and open with it at once.
unsafe impl Send for AesGcm {}
// SAFETY: as above.
unsafe impl Sync for AesGcm {}

impl AesGcm {
    pub fn new(key: &[u8; KEY_BYTES]) -> Self {
        aws_lc_rs::init();
        // SAFETY: a context of zeros is the library's uninitialized state.
        let mut this = Self(Box::new(unsafe { mem::zeroed() }));
        // SAFETY: the key has the length given, and is only read.
        let status = unsafe {
            let cipher = lc::EVP_aead_aes_256_gcm();
            lc::EVP_AEAD_CTX_init(&mut *this.0, cipher, key.as_ptr(), KEY_BYTES, TAG_BYTES, ptr::null_mut())
        };
        assert_eq!(status, 1, "any 256 bits are a key");
        this
    }

    #[inline]
    pub fn prefetch(&self) {
        types::cache::prefetch(&*self.0);
    }

    /// Encrypts `body` where it lies, but for its last [`TAG_BYTES`], which become the tag.
    #[inline]
    pub fn seal(&self, nonce: [u8; NONCE_BYTES], associated: &[u8], body: &mut [u8]) {
        let sealed = self.in_place(lc::EVP_AEAD_CTX_seal, nonce, associated, body.len() - TAG_BYTES, body);
        assert!(sealed.is_some(), "GCM takes far more than a datagram");
    }

    /// Undoes [`seal`](Self::seal), if `body` is authentic.
    #[inline]
    pub fn open<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        associated: &[u8],
        body: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        self.in_place(lc::EVP_AEAD_CTX_open, nonce, associated, body.len(), body)
    }

    /// Replaces the first `input_bytes` of `body` with what `operation` makes of them.
    #[inline]
    fn in_place<'a>(
        &self,
        operation: Operation,
        nonce: [u8; NONCE_BYTES],
        associated: &[u8],
        input_bytes: usize,
        body: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        assert!(input_bytes <= body.len());
        let (room, start, mut written) = (body.len(), body.as_mut_ptr(), 0);
        // SAFETY: each pointer is valid for the length beside it, and the output may begin exactly where the input does.
        let status = unsafe {
            operation(
                &*self.0,
                start,
                &mut written,
                room,
                nonce.as_ptr(),
                NONCE_BYTES,
                start,
                input_bytes,
                associated.as_ptr(),
                associated.len(),
            )
        };
        (status == 1).then(|| &body[..written])
    }
}

/// The signature that sealing and opening share.
type Operation = unsafe extern "C" fn(
    *const lc::EVP_AEAD_CTX,
    *mut u8,
    *mut usize,
    usize,
    *const u8,
    usize,
    *const u8,
    usize,
    *const u8,
    usize,
) -> std::ffi::c_int;

impl Drop for AesGcm {
    fn drop(&mut self) {
        // SAFETY: the context is not used again, and all bytes of its state were initialized.
        unsafe {
            lc::EVP_AEAD_CTX_cleanup(&mut *self.0);
            self.0.state.opaque.zeroize();
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_the_safe_wrapper_and_opens_nothing_altered(
            key: [u8; KEY_BYTES], nonce: [u8; NONCE_BYTES], associated: Vec<u8>, plain: Vec<u8>, at: prop::sample::Index,
        ) {
            let (ours, mut body) = (AesGcm::new(&key), [&plain[..], &[0; TAG_BYTES]].concat());
            ours.seal(nonce, &associated, &mut body);
            let (theirs, mut expected) = (LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).unwrap()), plain.clone());
            theirs.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(&associated), &mut expected).unwrap();
            prop_assert_eq!(&body, &expected);

            prop_assert_eq!(ours.open(nonce, &associated, &mut expected), Some(&plain[..]));
            let at = at.index(body.len());
            prop_assert!(ours.open(nonce, &associated, &mut body.clone()[..at]).is_none());
            body[at] ^= 1;
            prop_assert!(ours.open(nonce, &associated, &mut body).is_none());
        }
    }
}
