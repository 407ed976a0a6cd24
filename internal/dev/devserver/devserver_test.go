package devserver

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fetchBody returns the body of a successful GET, or of a POST if body is not empty.
func fetchBody(t *testing.T, url, body string) string {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("%s %s returned %s, %q and error %v", method, url, response.Status, reply, err)
	}
	return string(reply)
}

func TestURLServesTheDemoAndWritesWhileOneNodeRemains(t *testing.T) {
	config := localcluster.Config{Binary: clustertest.Binary(t), DataDirectory: t.TempDir(), NodeCount: 2, RangeCount: 16}
	defer clustertest.CheckLogs(t, config.DataDirectory)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	ready, result := make(chan string, 1), make(chan error, 1)
	go func() {
		result <- Run(ctx, Options{Cluster: config, Demo: true, OnReady: func(url string, _ security.LocalCredentials) { ready <- url }})
		close(ready)
	}()
	defer func() {
		cancel()
		require.NoError(t, <-result)
	}()
	url := <-ready
	content, err := os.ReadFile(filepath.Join(config.DataDirectory, localcluster.DescriptionFileName))
	require.NoError(t, err)
	var description localcluster.Description
	require.NoError(t, json.Unmarshal(content, &description))
	if description.URL != url || len(description.Processes) != 8 {
		t.Fatalf("cluster.json is %s, expected url=%s and 8 processes", content, url)
	}

	fetchBody(t, url+"/v1/write", `{"streams": [{"name": "a/b", "times": [1], "values": [2]}]}`)
	require.NoError(t, syscall.Kill(description.Processes[7].PID, syscall.SIGKILL))
	fetchBody(t, url+"/v1/write", `{"streams": [{"name": "a/b", "times": [3], "values": [4]}]}`)
	for path, expected := range map[string]string{
		"/v1/raw?stream=a/b&start=0&end=9": `{"times":[1,3],"values":[2,4]}`, "/healthz": "ok", "/metrics": "go_goroutines",
		"/health": `"status":"pass"`,
	} {
		if actual := fetchBody(t, url+path, ""); !strings.Contains(actual, expected) {
			t.Errorf("GET %s returned %q, expected %q", path, actual, expected)
		}
	}

	c, err := client.Connect(ctx, url, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	var points series.Points
	for len(points.Values) == 0 {
		points, err = c.Raw(ctx, series.IDFromName(DemoPrefix+"/substation-001::pmu-1/FREQ"), series.AllTime)
		require.NoError(t, err)
	}
	if actual := points.Values[0]; actual < 59.9 || actual > 60.1 {
		t.Errorf("the demo's frequency is %v, expected about 60", actual)
	}
}
