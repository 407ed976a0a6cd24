package audit

import (
	"context"
	"os"
	"os/user"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

// RecordRestore records that this process has restored state. No server takes part
// in that, so the actor is the user of the operating system.
func RecordRestore(ctx context.Context, objects objectstore.Store, state *cluster.State, mayHaveLostData bool) error {
	userName := strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		userName = current.Username
	}
	host, _ := os.Hostname() // The entry is useful without it.
	entry := series.AuditEntry{
		Time: time.Now().UnixNano(), Action: series.AuditRestore, Actor: "user:" + userName, Address: host,
		Details: map[string]string{
			"generation":         strconv.FormatUint(state.Generation, 10),
			"may_have_lost_data": strconv.FormatBool(mayHaveLostData),
		},
	}
	return storeEntries(ctx, objects, []series.AuditEntry{entry})
}
