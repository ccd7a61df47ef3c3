package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/bellhaven-photos/bellstore/client"
)

// This example stores, reads and deletes a photo in the cluster of "bellstore cluster up".
func Example() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:9300"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	ctx := context.Background()

	content, err := os.ReadFile("cat.jpg")
	if err != nil {
		log.Fatal(err)
	}
	id, err := store.Put(ctx, content, "")
	if err != nil {
		log.Fatal(err)
	}
	photo, err := store.Get(ctx, id)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(id, photo.ContentType, len(photo.Content))
	if err := store.Delete(ctx, id); err != nil {
		log.Fatal(err)
	}
}

// This example tells a missing photo from a failure that a retry may clear.
func ExampleClient_Get() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:9300"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	id, err := client.ParseID(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	switch photo, err := store.Get(context.Background(), id); {
	case errors.Is(err, client.ErrNotFound):
		fmt.Println("deleted or never stored")
	case err != nil:
		fmt.Println("retry later:", err)
	default:
		fmt.Println(len(photo.Content), "bytes")
		photo.Release()
	}
}

func ExampleParseID() {
	id, err := client.ParseID(" AAAAAAIQAAAAEAAAAAAAAAAAAMAAAAAE\n")
	fmt.Println(id, id.Redacted(), err)
	_, err = client.ParseID("cat.jpg")
	fmt.Println(errors.Is(err, client.ErrInvalidArgument), err)
	// Output:
	// aaaaaaiqaaaaeaaaaaaaaaaaamaaaaae 00000001/10000002 <nil>
	// true photo ID has 7 characters, expected 32
}
