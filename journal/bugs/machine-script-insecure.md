# machine-script-insecure: `deploy/machine.sh` turned TLS off by itself

**Status:** fixed.

**Found by** an audit of the defaults, by a model.

**How it showed.** With `MERIDIAN_CERTS` unset or misspelt, it started servers with `--insecure`, on every interface.

**Fix.** It refuses to start one, unless that variable is set or `INSECURE=1`. No other file in `deploy/` has the flag.

**Cost.** A trial without TLS needs the variable.

**Test.** `TestTheMachineScriptTurnsTLSOffOnlyIfAsked` in `cmd/meridian`.
