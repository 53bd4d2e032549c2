package torture

import (
	"context"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/oracle"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/ledgerline/meridian/internal/lab/history"
)

// dialStock connects TiKV's own client, with its default settings.
func (r *run) dialStock(ctx context.Context) (caller, error) {
	// When time goes back, that client logs a panic. As a violation it leaves the history and the report whole.
	quiet := zap.New(zapcore.NewNopCore(), zap.WithPanicHook(panicAsViolation{r.history}))
	log.ReplaceGlobals(quiet, &log.ZapProperties{Level: zap.NewAtomicLevel()})

	stock, err := r.cluster.StockClient(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, stock.Close)
	return func(ctx context.Context, call history.Call) {
		if physical, logical, err := stock.GetTS(ctx); err == nil {
			call.Timestamps(oracle.ComposeTS(physical, logical), 1)
		}
	}, nil
}

type panicAsViolation struct{ history *history.History }

func (p panicAsViolation) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	p.history.Violate("stock client", "%s", entry.Message)
}
