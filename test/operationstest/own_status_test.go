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
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestFirstOwnStatusStreamBlocksNoOtherWrite(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCPUs(t, clustertest.LightLoadCPUCount)
	started := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	url := started.Processes(localcluster.RoleNode)[0].HTTPURL + "/v1/write"
	writeStream := func(timeout time.Duration, identity string) error {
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
