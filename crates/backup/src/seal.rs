//! How an object's contents are stored: compressed by zstd, and then summed or encrypted.
//!
//! With no key, the BLAKE3 sum of the object's name and the compressed bytes follows them. With a key
//! they are encrypted by AES-256-GCM, and its tag and a random nonce follow. Each object has a key of
//! its own, derived from its name by HKDF-SHA256. Either way, no object can pass for another.

use std::cell::RefCell;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::{SecureRandom, SystemRandom};
use zstd::bulk::Compressor;

use crate::{Error, Result};

/// zstd's fastest ordinary level (journal/backup-repository.md).
const LEVEL: i32 = 1;
/// Above the manifest of the largest VM.
const CONTENTS_BYTES_MAX: u64 = 256 << 20;

pub type Sum = [u8; blake3::OUT_LEN];

/// 32 random bytes, which a file holds as 64 hexadecimal digits.
#[derive(Clone)]
pub struct Key([u8; 32]);

impl Key {
    /// The text of a new key's file.
    pub fn generate() -> String {
        hex::encode(random::<32>()) + "\n"
    }

    pub fn read(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        let read = File::open(path).and_then(|file| file.take(4096).read_to_end(&mut bytes));
        read.map_err(|error| Error::Usage(format!("{}: {error}", path.display())))?;
        Self::parse(&bytes).ok_or_else(|| {
            Error::Usage(format!(
                "{} is not a key, which is 64 hexadecimal digits. `baton backup new-key` makes one",
                path.display()
            ))
        })
    }

    /// It may have been typed in from paper, in any editor.
    pub(crate) fn parse(file: &[u8]) -> Option<Self> {
        let (text, ..) = encoding_rs::UTF_8.decode(file);
        let digits: String = text.split_whitespace().collect();
        hex::decode(digits).ok()?.try_into().ok().map(Self)
    }

    fn derive(&self, purpose: &str, name: &str) -> [u8; 32] {
        let (mut derived, info) = ([0; 32], [purpose.as_bytes(), b":", name.as_bytes()]);
        let secret = Salt::new(HKDF_SHA256, b"baton backups 1").extract(&self.0);
        let filled = secret.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut derived));
        filled.map(|()| derived).expect("that is the hash's own length")
    }

    fn cipher(&self, name: &str) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, &self.derive("object", name));
        LessSafeKey::new(key.expect("it has 256 bits"))
    }
}

pub struct Sealer(pub Option<Key>);

impl Sealer {
    /// Tells keys apart, and says nothing else of them.
    pub fn key_id(&self) -> Option<String> {
        self.0.as_ref().map(|key| hex::encode(&key.derive("id", "")[..8]))
    }

    /// What names a page or a pack. It is keyed, so that names give no contents away.
    pub fn sum(&self, contents: &[u8]) -> Sum {
        match &self.0 {
            Some(key) => blake3::keyed_hash(&key.derive("sum", ""), contents).into(),
            None => blake3::hash(contents).into(),
        }
    }

    pub fn seal(&self, name: &str, contents: &[u8]) -> Vec<u8> {
        thread_local! {
            static ZSTD: RefCell<Compressor<'static>> =
                RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
        }
        assert!(contents.len() as u64 <= CONTENTS_BYTES_MAX, "{name} could not be opened again");
        let room = zstd::zstd_safe::compress_bound(contents.len()) + size_of::<Sum>();
        let mut stored = Vec::with_capacity(room);
        let compressed = ZSTD.with_borrow_mut(|it| it.compress_to_buffer(contents, &mut stored));
        compressed.expect("it has room for the worst case");
        match &self.0 {
            Some(key) => {
                let (cipher, nonce) = (key.cipher(name), random());
                let unique = Nonce::assume_unique_for_key(nonce);
                let sealed = cipher.seal_in_place_append_tag(unique, Aad::empty(), &mut stored);
                sealed.expect("it is far below the cipher's limit");
                stored.extend(nonce);
            }
            None => stored.extend(plain_sum(name, &stored)),
        }
        stored
    }

    /// `None` unless this is exactly what was sealed under this name.
    pub fn open(&self, name: &str, mut stored: Vec<u8>) -> Option<Vec<u8>> {
        let compressed = match &self.0 {
            Some(key) => {
                let (sealed, nonce) = stored.split_last_chunk_mut::<NONCE_LEN>()?;
                let nonce = Nonce::assume_unique_for_key(*nonce);
                &*key.cipher(name).open_in_place(nonce, Aad::empty(), sealed).ok()?
            }
            None => {
                let (compressed, sum) = stored.split_last_chunk()?;
                (plain_sum(name, compressed) == *sum).then_some(compressed)?
            }
        };
        let length = zstd::zstd_safe::get_frame_content_size(compressed).ok()??;
        zstd::bulk::decompress(compressed, length.min(CONTENTS_BYTES_MAX) as usize).ok()
    }
}

fn plain_sum(name: &str, compressed: &[u8]) -> Sum {
    blake3::Hasher::new_keyed(blake3::hash(name.as_bytes()).as_bytes())
        .update(compressed)
        .finalize()
        .into()
}

pub fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    SystemRandom::new().fill(&mut bytes).expect("the kernel has random numbers");
    bytes
}
