package httpapi

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

// BenchmarkSnapshotsUndoAndBackup times each operation once, because each changes the cost of its repetition.
func BenchmarkSnapshotsUndoAndBackup(b *testing.B) {
	for _, size := range [][2]int{{1, 1000}, {1, 100_000_000}, {40_000, 2500}} {
		b.Run(fmt.Sprintf("streams=%d/points=%d", size[0], size[1]), func(b *testing.B) {
			c := startBenchmarkCluster(b, 4)
			ids := c.load(b, "fleet", size[0], size[1])
			backup := fmt.Sprintf(`{"destination":%q}`, localcluster.FileURL(b.TempDir()))
			measure := func(name string, operation func() error) {
				start := time.Now()
				require.NoError(b, operation())
				b.ReportMetric(time.Since(start).Seconds()*1e3, name+"-ms")
			}
			measureCall := func(name, method, path, body string) {
				measure(name, func() error { return c.call(b.Context(), method, "/v1/"+path, []byte(body)) })
			}
			measureCall("whole", http.MethodPost, "snapshots", `{"name":"whole"}`)
			measureCall("backup", http.MethodPost, "backups", backup)
			measureCall("second-backup", http.MethodPost, "backups", backup)
			measureCall("partial", http.MethodPost, "snapshots", `{"name":"partial","prefix":"fleet/"}`)
			measureCall("read-live", http.MethodGet, "windows?stream=fleet/0/0&max_windows=2000", "")
			measureCall("read-snapshot", http.MethodGet, "windows?stream=fleet/0/0&max_windows=2000&snapshot=partial", "")
			measure("delete", func() error {
				writer := c.NewWriter(client.WriterOptions{})
				for _, id := range ids {
					_, _ = writer.DeleteStream(b.Context(), series.Stream{ID: id}) // The undo fails without a deletion.
				}
				return writer.Flush(b.Context())
			})
			measure("flush-deletions", func() error { c.flush(b); return nil })
			measureCall("list-snapshots", http.MethodGet, "snapshots", "")
			measureCall("list-deletions", http.MethodGet, "deletions", "")
			measureCall("undo", http.MethodPost, "deletions/undo?prefix=fleet/", "")
		})
	}
}
