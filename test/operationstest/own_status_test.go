//go:build e2e

package operationstest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// newPointWriter returns a function that posts one point to the first node. identity has the JSON fields of its stream.
func newPointWriter(t *testing.T, started *clustertest.Cluster) func(timeout time.Duration, identity string) error {
	url := started.Processes(localcluster.RoleNode)[0].HTTPURL + "/v1/write"
	return func(timeout time.Duration, identity string) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"streams":[{`+identity+`,"times":[1],"values":[1]}]}`))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the write of %s has the status %d", identity, response.StatusCode)
		}
		return nil
	}
}

func TestFirstOwnStatusStreamBlocksNoOtherWrite(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	started := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	writeStream := newPointWriter(t, started)
	require.NoError(t, writeStream(time.Minute, `"name":"other"`))
	for _, name := range started.ListNames(localcluster.RoleCoordinator) {
		require.NoError(t, started.Pause(name))
	}
	require.NoError(t, writeStream(time.Minute, `"name":"other"`), "a write needs no config store")
	statusResult := make(chan error, 1)
	go func() {
		statusResult <- writeStream(time.Minute, fmt.Sprintf(`"name":"pmu/status","id":%q`, uuid.New()))
	}()
	for range 15 {
		time.Sleep(time.Second)
		require.NoError(t, writeStream(5*time.Second, `"name":"other"`))
	}
	require.ErrorContains(t, <-statusResult, "status 503", "the status stream needs the config store")
}

func TestNewDerivableIDBlocksNoOtherWriteWithAnOwnID(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	started := clustertest.Start(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	writeStream := newPointWriter(t, started)
	makeIdentity := func(name string, id series.StreamID) string { return fmt.Sprintf(`"name":%q,"id":%q`, name, id) }
	existing, created := makeIdentity("existing", series.IDFromName("a")), makeIdentity("created", series.IDFromName("b"))
	require.NoError(t, writeStream(time.Minute, existing))
	for _, name := range started.ListNames(localcluster.RoleCoordinator) {
		require.NoError(t, started.Pause(name))
	}
	createdResult := make(chan error, 1)
	go func() { createdResult <- writeStream(time.Minute, created) }()
	time.Sleep(2 * time.Second)
	require.NoError(t, writeStream(time.Minute, existing))
	require.NoError(t, writeStream(time.Minute, makeIdentity("random", uuid.New())))
	require.Empty(t, createdResult, "the other writes have waited until the creation failed")
	require.ErrorContains(t, <-createdResult, "status 503", "the creation needs the config store")
}
