package s3

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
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

func writeProfile(t *testing.T, path, settings string) {
	require.NoError(t, os.WriteFile(path, []byte("[role]\n"+settings), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
}

func TestCredentialProcess(t *testing.T) {
	for name, test := range map[string]struct{ commandFormat, expiration, expectedKey string }{
		"quoted path without arguments": {`"%s"`, "", "key"},
		"quoted arguments":              {`"%s" "a b" c`, "", "keya b"},
		"temporary keys":                {`"%s"`, `,"Expiration":"2999-01-01T00:00:00Z"`, "key"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			scriptPath := filepath.Join(directory, "get keys")
			script := "#!/bin/sh\necho >> \"$0.calls\"\n" + `echo '{"Version":1,"AccessKeyId":"key'"$1"'","SecretAccessKey":"secret"` + test.expiration + "}'\n"
			require.NoError(t, os.WriteFile(scriptPath, []byte(script), 0o700))
			writeProfile(t, filepath.Join(directory, "credentials"), "credential_process = "+fmt.Sprintf(test.commandFormat, scriptPath))
			synctest.Test(t, func(t *testing.T) {
				keys := newProfileCredentials("role", time.Minute)
				for range 3 {
					actual, err := keys.GetWithContext(nil)
					require.NoError(t, err)
					require.Equal(t, test.expectedKey, actual.AccessKeyID)
					time.Sleep(time.Hour)
				}
			})
			calls, err := os.ReadFile(scriptPath + ".calls")
			require.NoError(t, err)
			require.Len(t, calls, 1)
		})
	}
}

func TestRefreshOfStaticKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	writeProfile(t, path, "")
	synctest.Test(t, func(t *testing.T) {
		keys := newProfileCredentials("role", time.Minute)
		for _, step := range []struct{ settings, expectedKey string }{
			{"aws_access_key_id = first\naws_secret_access_key = secret", "first"},
			{"role_arn = arn:aws:iam::1:role/other", "first"},
			{"aws_access_key_id = partial", "first"},
			{"aws_access_key_id = second\naws_secret_access_key = secret", "second"},
		} {
			require.NoError(t, os.WriteFile(path, []byte("[role]\n"+step.settings), 0o600))
			time.Sleep(minRefreshInterval)
			actual, err := keys.GetWithContext(nil)
			require.NoError(t, err)
			require.Equal(t, step.expectedKey, actual.AccessKeyID, "after %q", step.settings)
		}
	})
}
