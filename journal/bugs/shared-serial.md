# shared-serial: revoking a certificate also revoked another issuer's

**Status:** fixed.

**How it showed.** Two issuing authorities under one root each counted their serial numbers from 1. Revoking a gateway's certificate shut out the
storage node with the same number, for good.

**Cause.** A revocation was `serial/HEX`, but a serial number is unique only within one issuer.

**Fix.** A number of under 56 bits is taken to be counted, and is revoked as `serial/HEX@ISSUER`, with a digest of the issuer's name. Longer numbers
are random, and keep the old form, which release 0.1.1 understands. That release ignores the new form, so it is refused until the upgrade is finalized.

| option | verdict |
|---|---|
| Add the holder's name instead of the issuer's. | Rejected. When an authority is changed, holders are issued again in the same order, and get the same numbers. |
| Take `--issuer FILE` beside `--serial`. | Written, and dropped. An operator who gives the root in place of the intermediate would be told "Revoked", and nothing would be. |
| Refuse a short `--serial` outright. | Rejected. After a theft the number may be all that is known. It needs `--any-issuer` instead. |

**Test.** `TestRevokingACertificateSparesAnotherIssuersWithTheSameNumber`, in `internal/cli`.
