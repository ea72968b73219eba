# report-95: a mail domain with a trailing space stopped all mail

- **Found by:** a model tester.
- **Showed as:** no mail and no error.
- **Cause:** the validation accepted what the sender then ignored.
- **Fix:** the configuration is refused, as is a user name with a control character or surrounding spaces.
- **Cost:** such a gateway does not start until the value is corrected.
- **Test:** two cases of `TestErrorsNameKeyAndValue`, which fail without the fix.
