package main

import "testing"

func TestCoordinatorDialsItsOwnMemberAtAnAddressThatCertificatesName(t *testing.T) {
	for listenAddress, expected := range map[string]string{
		"0.0.0.0:8379": "127.0.0.1:8379", ":8379": "127.0.0.1:8379", "[::]:8379": "127.0.0.1:8379", "db1.example:8379": "db1.example:8379",
	} {
		if actual := getDialAddress(listenAddress); actual != expected {
			t.Errorf("getDialAddress(%q)=%q, expected %q", listenAddress, actual, expected)
		}
	}
}
