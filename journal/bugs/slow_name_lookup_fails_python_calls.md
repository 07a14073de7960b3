# Clients could not connect while name lookups were slow

- **Found by:** it was a known issue in the README.
- **Symptom:** With lookups of 5 s, as while the first nameserver is down, every call of the Python and TypeScript clients failed, as
  did those of the Rust client over HTTP/1.1.
- **Cause:** Each connection resolved its name inside its connect timeout, and discarded the later answer.
- **Fix:** For HTTP/2, the connect timeout begins after the lookup, which has 30 s. The HTTP/1.1 libraries time both together, so
  each client differs there. Rust uses a name's last addresses if a lookup takes over an eighth of `attempt_timeout`. Python adds the
  duration of the handshake to its connect timeout. TypeScript doubles the timeout of a `fetch` probe of a host name, up to 12 s.
  Node.js ends the connection attempts of `fetch` after 10 s, lookup included.
- **Test:** The tests of a lookup that takes longer than the connect timeout in clients/python and clients/typescript, and
  `a_slow_lookup_yields_the_last_addresses_and_then_replaces_them` in clients/rust/src/name_resolver.rs.
