# `@libsql/client` reached another entity for a name with a slash

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** The name `a/b` got 404, and a write to `x/../other` went to `other`.
- **Cause:** The library decodes its URL's path and encodes it again by segment, and the URL parser resolves `..`.
- **Fix:** `{class}~base64url/{name}` reaches every name, and the manual prescribes it for such names. No fix is possible for the
  percent-encoded form: its request equals one for `other` byte for byte, and programs of 0.3.0 use that URL. Double encoding was
  rejected, because `%252F` already names other entities.
- **Test:** "a name in base64url reaches its entity"; the percent-encoded form keeps the case of this name.
