# An import that a crash of 0.2.0 interrupted was listed after the upgrade

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The listing had the name, although its inspection said that the entity did not exist. It disappeared only after a request had opened the entity.
- **Cause:** Listings and the owner's cleanup recognized staged pages by the rolling checksum, which 0.2.0 did not mark.
- **Fix:** 0.2.0 staged whole chunks of 256 pages and one marker. The owner's scan opens each entity with such a page count, and deletes the pages if it has no database.
  Databases of one class can share a size, so a scan opens at most 16 of them per partition.
- **Cost:** Each owner opens one in 256 databases above 1 MiB once per checksum. The name is listed until the scan reaches it, usually within 8 s.
- **Test:** `a_successor_erases_the_pages_of_an_interrupted_import_of_version_0_2`.
