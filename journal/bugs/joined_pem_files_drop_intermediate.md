# Joined PEM files lost their second certificate

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After `cat leaf.pem intermediate.pem`, where the first file had no final line break, a node served only the leaf, and clients refused it.
- **Cause:** The parser ignores the rest of a section's last line, which held the start of the next section.
- **Fix:** The line break is inserted before certificates and keys are parsed.
- **Test:** `a_missing_line_break_hides_no_certificate`.
