package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPutSucceedsAfterOneCallOfCredentialProcessHangsOrFails(t *testing.T) {
	for name, fault := range map[string]string{"hang": `while [ -e "$0" ]; do sleep 0.1; done`, "failure": "exit 1"} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			scriptPath, credentialsPath := filepath.Join(directory, "keys.sh"), filepath.Join(directory, "credentials")
			triggerPath := filepath.Join(directory, "trigger")
			const expiredKeys = `{"Version":1,"AccessKeyId":"key","SecretAccessKey":"secret","Expiration":"2020-01-01T00:00:00Z"}`
			script := fmt.Sprintf("if rm %s; then %s; fi\necho '%s'\n", triggerPath, fault, expiredKeys)
			require.NoError(t, os.WriteFile(scriptPath, []byte(script), 0o600))
			require.NoError(t, os.WriteFile(credentialsPath, []byte("[role]\ncredential_process = /bin/sh "+scriptPath), 0o600))
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("ETag", `"1"`)
			}))
			defer server.Close()
			store, err := Open(&url.URL{Host: "bucket", RawQuery: "credentials=profile:role&timeout=3s&endpoint=" + server.URL})
			require.NoError(t, err)

			require.NoError(t, os.WriteFile(triggerPath, nil, 0o600))
			result := make(chan error, 1)
			go func() { result <- store.Put(t.Context(), "a/b", []byte("data")) }()
			select {
			case err := <-result:
				require.NoError(t, err)
				require.NoFileExists(t, triggerPath)
			case <-time.After(2 * store.computeTimeLimit(0)):
				t.Fatal("Put has exceeded its time limit")
			}
		})
	}
}
