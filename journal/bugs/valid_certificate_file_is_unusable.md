# Some valid certificate files were unusable

- **Found by:** a model that tested pindb and had not written it.
- **Symptom:** A byte order mark in `certificate_file` gave `KeyMismatch`. With a self-signed `CA:TRUE` certificate, the command and
  forwarded WebSockets failed.
- **Cause:** The PEM parser skips the section after a byte order mark, and webpki refuses an authority's certificate as a server's.
- **Fix:** The marks are removed first. A server can present a trusted certificate itself, and its name and validity period are still
  checked.
- **Test:** Those in clients/rust/src/certificates.rs.
