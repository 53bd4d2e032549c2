//go:build simos

package machine

// readQuotaUse finds no quota in a simulated process, whose time stands still while it waits.
func readQuotaUse() quotaUse { return quotaUse{} }
