package stockclient

import (
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
)

// TxnStatus asks how the transaction startTS has ended, as after an undetermined commit. Use it in
// place of the GetTxnStatus of the client's lock resolver. Like that, it rolls the transaction back
// if its primary lock is absent or has expired. While that lock lives, the status is neither
// committed nor rolled back, so ask again.
//
// The primary key is the smallest that the transaction sets, deletes or locks. A key does not count
// if the client drops its change: one that a KVFilter rejects, or that was flagged as new and then
// deleted. Any other key can give a false "rolled back".
//
// The client's resolver caches outcomes by the start timestamp alone, whichever key it has asked.
// So a storage node that shows it a false lock decides what it says of any transaction. Here the
// answer comes from the range of the given primary key. That needs a client which WrapTxn guards,
// or else such a node can plant a route to itself.
func TxnStatus(client *txnkv.Client, startTS uint64, primary []byte) (txnlock.TxnStatus, error) {
	uncached := txnlock.NewLockResolver(client.KVStore)
	defer uncached.Close()
	return uncached.GetTxnStatus(startTS, 0, primary)
}
