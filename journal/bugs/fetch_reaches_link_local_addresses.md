# `fetch` could reach a cloud's metadata service

- **Found by:** a model that reviewed the documents and the code.
- **Symptom:** An application that fetched a visitor's URL could have been made to read the node's credentials. This was inferred, and never tried.
- **Cause:** `fetch` allowed every address.
- **Fix:** Link-local addresses and those of three clouds' other metadata services are refused in a URL, in a redirect and in a DNS answer, unless
  `javascript.fetch_allows_link_local` is set. An HTTP proxy resolves names itself, and must filter them itself.
- **Test:** crates/javascript/src/host/fetch/destinations.rs tests the filter alone, and opens no connection.
