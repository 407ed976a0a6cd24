package backends_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
)

func TestInvalidURLErrorNamesCauseAndOmitsSecrets(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	for _, name := range []string{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"} {
		t.Setenv(name, filepath.Join(t.TempDir(), "missing"))
	}
	const base = "s3://bucket?endpoint=http://127.0.0.1:1"
	for storeURL, expected := range map[string]string{
		"/var/objects":                    "expected file:///",
		"file://relative/path":            "expected file:///",
		"s3:///prefix":                    "bucket",
		"s3://key:SECRET@bucket":          "AWS_ACCESS_KEY_ID",
		"s3://key:SECRET@bucket/%zz":      "invalid URL",
		"s3://bucket?endpoint=localhost":  "expected http://",
		base + "&secret_key=SECRET":       `"secret_key" is unknown`,
		base + "&credentials=profile:b":   `read profile "b"`,
		base + "&timeout=5":               "duration",
		base + "&credentials=environment": "anonymous",
		base:                              "no credentials found",
	} {
		_, err := backends.Open(t.Context(), storeURL)
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(strings.ReplaceAll(err.Error(), "AWS_SECRET", ""), "SECRET") {
			t.Errorf("Open(%q) returned %v, expected an error with %q and no secret", storeURL, err, expected)
		}
	}
}

func TestDirectoryCollectsFileOfInterruptedPut(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, "file://"+root)
	require.NoError(t, os.Mkdir(filepath.Join(root, "journal"), 0o750))
	require.NoError(t, os.WriteFile(filepath.Join(root, "journal/7-0.tmp-123"), []byte{1}, 0o600))
	require.NoError(t, store.Delete(t.Context(), listNames(t, store, "journal/7-")))
	if entries, err := os.ReadDir(root); err != nil || len(entries) > 0 {
		t.Fatalf("the root contains %v with error %v, expected no entries", entries, err)
	}
}

func TestDirectoryWithMissingRootIsUnavailableAndNotEmpty(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store := openStore(t, "file://"+root)
	require.NoError(t, store.Put(t.Context(), "a/b", []byte{1}))
	require.NoError(t, os.Rename(root, root+".unmounted"))
	failures := map[string]error{"Put": store.Put(t.Context(), "a/c", nil), "Delete": store.Delete(t.Context(), []string{"a/b"}), "List": nil}
	_, failures["ReadAt"] = store.ReadAt(t.Context(), "a/b", 0, 1)
	for _, err := range store.List(t.Context(), "") {
		failures["List"] = err
	}
	for operation, actual := range failures {
		if actual == nil || errors.Is(actual, objectstore.ErrNotFound) {
			t.Errorf("%s returned %v, expected an error other than ErrNotFound", operation, actual)
		}
	}
}
