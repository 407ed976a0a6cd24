//go:build !linux

package etcdmember

// readFileIdentity gives all files one identity, because it needs Linux to tell a file from its copy.
func readFileIdentity(string) (string, error) { return "unknown", nil }
