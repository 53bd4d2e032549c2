package everything

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// trials measures the controllers in TRIALS in turn, ROUNDS times. The members read them from TRIAL.
func (r *run) trials(ctx context.Context) {
	path := os.Getenv("TRIAL")
	trials := strings.Fields(os.Getenv("TRIALS"))
	rounds, _ := strconv.Atoi(os.Getenv("ROUNDS"))
	lines := map[string]string{}
	for round := range rounds {
		for _, trial := range trials {
			_ = os.WriteFile(path, []byte(trial), 0o666)
			time.Sleep(250 * time.Millisecond)
			if trial[0] != 'f' && round == 0 {
				time.Sleep(2 * time.Second)
			}
			_ = os.WriteFile(path, []byte(trial+" "), 0o666)
			row, _ := r.measure(ctx, eventNamed(steady))
			files, _ := filepath.Glob(path + ".*")
			var sum float64
			for _, file := range files {
				b, _ := os.ReadFile(file)
				var linger float64
				_, _ = fmt.Sscanf(string(b), "%3f", &linger)
				sum += linger
			}
			lines[trial] += fmt.Sprintf(" | %.1f %.1f L%.1f s%.1f", row.P50Ms, row.P99Ms,
				sum/float64(len(files)), row.StolenCores)
		}
	}
	for _, trial := range trials {
		fmt.Println(trial + lines[trial])
	}
}
