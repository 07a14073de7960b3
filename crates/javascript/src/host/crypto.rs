//! Random numbers, and the functions of `crate::crypto`. `builtins/crypto/host.ts` declares their types.

use std::ops::Deref;

use rquickjs::class::{JsClass, Trace, Tracer, Writable};
use rquickjs::function::Constructor;
use rquickjs::{ArrayBuffer, Class, Ctx, Exception, FromJs, IntoJs, JsLifetime, Object, Result, Value, qjs};

use super::HostObject;
use super::scope::check_native_size;
use crate::crypto::{
    self, Cipher, CryptoResult, Hash, Hasher, Key, KeyKind, Padding, SignatureOptions, poll_limits,
};
use crate::raw::{Call, OwnedValue, RawContext, RawResult, RawValue};

/// About what AWS-LC allocates for a hasher, a cipher or a key other than an RSA key.
const SMALL_OBJECT_BYTES: usize = 512;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define_native(c"fillRandom", fill_random)?;
    host.define("generateUuid", || uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string())?;
    host.define("compareInConstantTime", |left: Input<'js>, right: Input<'js>| {
        crypto::compare_in_constant_time(&left, &right)
    })?;
    install_hash_functions(host)?;
    install_cipher_functions(host)?;
    install_key_functions(host)
}

/// `rand`'s thread-local generator is a cryptographic one that the operating system seeds.
fn fill_random<'a>(call: &Call<'a>) -> RawResult<OwnedValue<'a>> {
    // SAFETY: no JavaScript runs meanwhile, and nothing else refers to the bytes.
    let bytes = unsafe { call.get_argument(0).get_array_pointer()?.as_mut() };
    for slice in bytes.chunks_mut(64 << 10) {
        poll_limits().map_err(|error| call.context.throw_error(&error.to_string()))?;
        rand::fill(slice);
    }
    Ok(call.context.create_undefined())
}

fn install_hash_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("computeHash", |ctx: Ctx<'js>, hash: Hash, key: Option<Input<'js>>, data: Input<'js>| {
        run(&ctx, || Hasher::compute(hash, key.as_deref(), &data).map(Output))
    })?;
    host.define("createHasher", |ctx: Ctx<'js>, hash: Hash, key: Option<Input<'js>>| {
        create_handle(&ctx, run(&ctx, || Hasher::new(hash, key.as_deref()))?, SMALL_OBJECT_BYTES)
    })?;
    host.define("copyHasher", |ctx: Ctx<'js>, hasher: Handle<'js, Hasher>| {
        create_handle(&ctx, run(&ctx, || hasher.borrow().0.try_clone())?, SMALL_OBJECT_BYTES)
    })?;
    host.define("updateHasher", |ctx: Ctx<'js>, hasher: Handle<'js, Hasher>, data: Input<'js>| {
        run(&ctx, || hasher.borrow_mut().0.update(&data))
    })?;
    host.define("finishHasher", |ctx: Ctx<'js>, hasher: Handle<'js, Hasher>| {
        run(&ctx, || hasher.borrow_mut().0.finish().map(Output))
    })?;
    host.define(
        "derivePbkdf2",
        |ctx: Ctx<'js>,
         hash: Hash,
         password: Input<'js>,
         salt: Input<'js>,
         iteration_count: u32,
         length: usize| {
            check_native_size(&ctx, length)?;
            run(&ctx, || crypto::derive_pbkdf2(hash, &password, &salt, iteration_count, length).map(Output))
        },
    )?;
    host.define(
        "deriveHkdf",
        |ctx: Ctx<'js>, hash: Hash, secret: Input<'js>, salt: Input<'js>, info: Input<'js>, length: usize| {
            run(&ctx, || crypto::derive_hkdf(hash, &secret, &salt, &info, length).map(Output))
        },
    )?;
    host.define(
        "deriveScrypt",
        |ctx: Ctx<'js>, options: Object<'js>, password: Input<'js>, salt: Input<'js>, length: usize| {
            let costs: [u64; 3] = [options.get("N")?, options.get("r")?, options.get("p")?];
            let max_memory_bytes = options.get("maxmem")?;
            let block_count = costs[0].saturating_add(costs[2]).saturating_mul(costs[1]);
            let byte_count = (block_count.saturating_mul(128) as usize).min(max_memory_bytes).max(length);
            run_with_reservation(&ctx, byte_count, || {
                crypto::derive_scrypt(&password, &salt, costs, max_memory_bytes, length).map(Output)
            })
        },
    )
}

fn install_cipher_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    for (function_name, is_encrypting) in [("encryptMessage", true), ("decryptMessage", false)] {
        let transform = if is_encrypting { Cipher::encrypt_message } else { Cipher::decrypt_message };
        host.define(
            function_name,
            move |ctx: Ctx<'js>,
                  name: String,
                  key: Input<'js>,
                  iv: Input<'js>,
                  data: Input<'js>,
                  tag_length: usize,
                  associated_data: Option<Input<'js>>| {
                run(&ctx, || {
                    let mut cipher = Cipher::new(&name, &key, &iv, is_encrypting)?;
                    associated_data.map_or(Ok(()), |bytes| cipher.add_associated_data(&bytes))?;
                    transform(cipher, &data, tag_length).map(Output)
                })
            },
        )?;
    }
    host.define(
        "createCipher",
        |ctx: Ctx<'js>, name: String, key: Input<'js>, iv: Input<'js>, is_encrypting: bool| {
            let cipher = run(&ctx, || Cipher::new(&name, &key, &iv, is_encrypting))?;
            create_handle(&ctx, cipher, 2 * SMALL_OBJECT_BYTES + iv.len())
        },
    )?;
    host.define(
        "updateCipher",
        |ctx: Ctx<'js>, cipher: Handle<'js, Cipher>, data: Input<'js>, is_last: bool| {
            run(&ctx, || cipher.borrow_mut().0.update(&data, is_last).map(Output))
        },
    )?;
    host.define("addAssociatedData", |ctx: Ctx<'js>, cipher: Handle<'js, Cipher>, data: Input<'js>| {
        run(&ctx, || cipher.borrow_mut().0.add_associated_data(&data))
    })?;
    host.define("setPadding", |ctx: Ctx<'js>, cipher: Handle<'js, Cipher>, has_padding: bool| {
        run(&ctx, || cipher.borrow_mut().0.set_padding(has_padding))
    })?;
    host.define("setTag", |ctx: Ctx<'js>, cipher: Handle<'js, Cipher>, tag: Input<'js>| {
        run(&ctx, || cipher.borrow_mut().0.set_tag(&tag))
    })?;
    host.define("getTag", |ctx: Ctx<'js>, cipher: Handle<'js, Cipher>| {
        run(&ctx, || cipher.borrow().0.get_tag().map(Output))
    })?;
    host.define(
        "transformWrappedKey",
        |ctx: Ctx<'js>, key: Input<'js>, data: Input<'js>, is_wrapping: bool| {
            run(&ctx, || crypto::transform_wrapped_key(&key, &data, is_wrapping).map(Output))
        },
    )
}

fn install_key_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    host.define("generateKey", |ctx: Ctx<'js>, kind: String, bit_count: u32, exponent: u32| {
        create_key(&ctx, || Key::generate(KeyKind::find(&kind)?, bit_count, exponent))
    })?;
    host.define("parseKey", |ctx: Ctx<'js>, format: String, der: Input<'js>| {
        create_key(&ctx, || Key::parse_der(&format, &der))
    })?;
    host.define("assembleKey", |ctx: Ctx<'js>, kind: String, components: Vec<Input<'js>>| {
        let components: Vec<&[u8]> = components.iter().map(Deref::deref).collect();
        create_key(&ctx, || Key::from_components(KeyKind::find(&kind)?, &components))
    })?;
    host.define("formatKey", |ctx: Ctx<'js>, key: Handle<'js, Key>, format: String| {
        run(&ctx, || key.borrow().0.format_der(&format).map(Output))
    })?;
    host.define("listKeyComponents", |ctx: Ctx<'js>, key: Handle<'js, Key>, includes_private: bool| {
        let components = run(&ctx, || key.borrow().0.list_components(includes_private))?;
        Ok::<Vec<_>, rquickjs::Error>(components.into_iter().map(Output).collect())
    })?;
    host.define(
        "sign",
        |ctx: Ctx<'js>, key: Handle<'js, Key>, options: SignatureOptions, message: Input<'js>| {
            run(&ctx, || key.borrow().0.sign(options, &message).map(Output))
        },
    )?;
    host.define(
        "verify",
        |ctx: Ctx<'js>,
         key: Handle<'js, Key>,
         options: SignatureOptions,
         message: Input<'js>,
         signature: Input<'js>| {
            run(&ctx, || key.borrow().0.verify(options, &message, &signature))
        },
    )?;
    host.define(
        "transformRsa",
        |ctx: Ctx<'js>,
         key: Handle<'js, Key>,
         hash: Option<Hash>,
         label: Input<'js>,
         data: Input<'js>,
         is_encrypting: bool| {
            let padding = hash.map_or(Padding::Pkcs1, |hash| Padding::Oaep { hash, label: &label });
            run(&ctx, || key.borrow().0.transform_rsa(padding, &data, is_encrypting).map(Output))
        },
    )?;
    host.define("deriveSecret", |ctx: Ctx<'js>, key: Handle<'js, Key>, peer: Handle<'js, Key>| {
        run(&ctx, || key.borrow().0.derive_secret(&peer.borrow().0).map(Output))
    })
}

/// Polls first, because QuickJS counts a call as one step however long it takes.
fn run<T>(ctx: &Ctx<'_>, operation: impl FnOnce() -> CryptoResult<T>) -> Result<T> {
    poll_limits()
        .and_then(|()| operation())
        .map_err(|error| Exception::throw_message(ctx, &error.to_string()))
}

/// Holds an untouched block in the heap meanwhile, so that the host's budget covers the memory of `operation`.
fn run_with_reservation<T>(
    ctx: &Ctx<'_>,
    byte_count: usize,
    operation: impl FnOnce() -> CryptoResult<T>,
) -> Result<T> {
    check_native_size(ctx, byte_count)?;
    // SAFETY: the context is alive.
    let block = unsafe { qjs::js_malloc(ctx.as_raw().as_ptr(), byte_count.max(1) as _) };
    if block.is_null() {
        return Err(rquickjs::Error::Exception);
    }
    let result = run(ctx, operation);
    // SAFETY: the block came from this context.
    unsafe { qjs::js_free(ctx.as_raw().as_ptr(), block) };
    result
}

fn create_key<'js>(ctx: &Ctx<'js>, create: impl FnOnce() -> CryptoResult<Key>) -> Result<Handle<'js, Key>> {
    let key = run(ctx, create)?;
    let (kind, bit_count) = (key.kind, key.get_bit_count());
    let handle =
        create_handle(ctx, key, if kind == KeyKind::Rsa { 3 * bit_count } else { SMALL_OBJECT_BYTES })?;
    handle.prop("kind", kind.get_name())?;
    handle.prop("bitCount", bit_count)?;
    Ok(handle)
}

/// The handle holds an unused buffer of `native_bytes`, so that the heap's limit covers the memory of `object`.
fn create_handle<'js, T: 'static>(ctx: &Ctx<'js>, object: T, native_bytes: usize) -> Result<Handle<'js, T>> {
    let handle = Class::instance(ctx.clone(), Native(object))?;
    handle.prop("reservation", ArrayBuffer::new_copy(ctx.clone(), vec![0u8; native_bytes])?)?;
    Ok(handle)
}

type Handle<'js, T> = Class<'js, Native<T>>;

struct Native<T>(T);

impl<'js, T> Trace<'js> for Native<T> {
    fn trace<'a>(&self, _tracer: Tracer<'a, 'js>) {}
}

// SAFETY: the type has no lifetime.
unsafe impl<T: 'static> JsLifetime<'_> for Native<T> {
    type Changed<'to> = Self;
}

impl<'js, T: 'static> JsClass<'js> for Native<T> {
    const NAME: &'static str = "CryptoHandle";
    type Mutable = Writable;

    fn constructor(_ctx: &Ctx<'js>) -> Result<Option<Constructor<'js>>> {
        Ok(None)
    }
}

/// A `Uint8Array`, or the UTF-8 of a string. No JavaScript may run while its bytes are borrowed.
enum Input<'js> {
    Array(Value<'js>),
    Text(Vec<u8>),
}

impl<'js> FromJs<'js> for Input<'js> {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> Result<Self> {
        // SAFETY: the value is alive, and its bytes are not kept.
        unsafe {
            let raw_value = RawValue::new(ctx.into(), value.as_raw());
            if value.is_string() {
                return Ok(Self::Text(raw_value.to_text()?.to_well_formed().into_owned()));
            }
            raw_value.get_array_pointer()?;
        }
        Ok(Self::Array(value))
    }
}

impl Deref for Input<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            // SAFETY: the value is alive, and the functions above borrow its bytes only for calls of `crate::crypto`.
            Self::Array(value) => unsafe {
                let raw_value = RawValue::new(RawContext::from(value.ctx()), value.as_raw());
                raw_value.get_array_bytes().expect("built-in modules detach no argument")
            },
            Self::Text(bytes) => bytes,
        }
    }
}

/// Becomes an `ArrayBuffer` in the isolate's heap.
struct Output(Vec<u8>);

impl<'js> IntoJs<'js> for Output {
    fn into_js(self, ctx: &Ctx<'js>) -> Result<Value<'js>> {
        ArrayBuffer::new_copy(ctx.clone(), self.0).map(ArrayBuffer::into_value)
    }
}

impl<'js> FromJs<'js> for Hash {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> Result<Self> {
        Self::find(&String::from_js(ctx, value)?)
            .map_err(|error| Exception::throw_type(ctx, &error.to_string()))
    }
}

impl<'js> FromJs<'js> for SignatureOptions {
    fn from_js(ctx: &Ctx<'js>, value: Value<'js>) -> Result<Self> {
        let options = Object::from_js(ctx, value)?;
        Ok(Self {
            hash: options.get("hash")?,
            salt_length: options.get("saltLength")?,
            is_der: options.get("isDer")?,
        })
    }
}
