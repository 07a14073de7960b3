# A private field was initialized before a parameter property

- **Found by:** a model that tested applications and had not written the code.
- **Symptom:** With the target ES2020, `#fee = this.rate` was `undefined`, unlike in the output of tsc.
- **Cause:** oxc moves private initializers into the constructor only together with a public one. tsc does that only from ES2022 on.
- **Fix:** For earlier targets, a class with a parameter property has a placeholder field during the transform.
- **Test:** `private_fields_follow_parameter_properties_before_es2022`.
