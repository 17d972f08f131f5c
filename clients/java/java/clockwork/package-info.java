/**
 * The Clockwork client. Begin with {@link clockwork.Client}, or with docs/gateways/java.md.
 */
package clockwork;
